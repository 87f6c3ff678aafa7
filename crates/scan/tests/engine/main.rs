mod against_reference;
mod running;
mod twin;
