# uninstall unfences an old primary that an earlier release removed

## Found by

The tester of the operator's tools, a model.

## How it showed

After `region remove` of the old primary under fe3df62, an upgrade and a write, `uninstall --unfence-old-primary`
unfenced that copy without `--allow-unverified`. It lacked a row, and the output warned of that.

## Cause

That release stored the same topology after `region remove` as after `finish`.

## Fix

None was tried. Requiring the flag for every such site would refuse the documented `uninstall` after a `finish` of that
release.

## Cost and limits

The bug is open, and the manual names it.

## Test

`operator/old_primary_removed_by_release_is_unfenced` in `test/knownbugs`.
