//! The protocol's state machines against a sorted list: under a seeded hostile channel, in a few
//! told stories, and in a model check.

mod endings;
mod hostile;
mod model_check;
mod stories;
mod world;
