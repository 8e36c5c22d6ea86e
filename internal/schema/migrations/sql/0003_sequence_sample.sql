-- The primary's value at a replica's latest sample, for a copy or a dump that loses its fence without any node.
ALTER TABLE lagproof.stopped_sequence ADD sampled_value bigint;
