DROP FUNCTION IF EXISTS lagproof.set_fence(lagproof.fence, boolean);

-- From this version on, bit 31 of lagproof.unstamped_write is set if such writes are frequent, and the PID has 31 bits.
