mod against_reference;
mod running;
mod sharing;
mod twin;
