-- One row for each epoch of this copy that a promotion ended, written together with its rows of lagproof.lost_change.
CREATE TABLE lagproof.lost_epoch (
    epoch bigint PRIMARY KEY,
    -- Empty if lagproof.lost_change has every transaction that reached no other site.
    incomplete_reason text NOT NULL
);

-- The changes that this copy committed as the primary and that reached no other site.
CREATE TABLE lagproof.lost_change (
    epoch bigint NOT NULL,
    position bigint NOT NULL,
    -- The JSON form of logstore.LostChange.
    content text NOT NULL,
    PRIMARY KEY (epoch, position)
);
