mod against_reference;
mod cold;
mod matching;
mod prefixes;
mod running;
mod sharing;
mod sorted;
mod twin;
