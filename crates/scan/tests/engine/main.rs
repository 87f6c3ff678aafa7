mod against_reference;
mod matching;
mod running;
mod sharing;
mod twin;
