"""What the scripts in benchmarks/ share. Nothing here is run by itself."""
