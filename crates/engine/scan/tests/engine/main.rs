mod against_reference;
mod matching;
mod prefixes;
mod running;
mod sharing;
mod sorted;
mod twin;
