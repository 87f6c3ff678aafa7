//! Tests the protocol's state machines against a sorted list: over a seeded hostile channel, in particular
//! scenarios, and in a model check.

mod collections;
mod endings;
mod groups;
mod hostile;
mod model_check;
mod one_round;
mod pilots;
mod predictions;
mod stories;
mod world;
