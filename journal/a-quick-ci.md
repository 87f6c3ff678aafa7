# A quick CI

All stages of `scripts/test` now run side by side, and the kernel's priorities decide who gives way. The tests that race a
real clock have a quarter of the cores to themselves. Only one earlier release is built, and what older ones wrote is kept in packs.

## The problem

At `626af292` a clean clone took 27 minutes on 22 cores: 643 s for the builds and lints, 791 s for Python's tests beside 466 s
for Rust's, and 208 s for the timed ones. Two old releases were built, one after the other, and every test waited for them and for the lints.
