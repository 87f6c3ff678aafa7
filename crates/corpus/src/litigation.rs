//! A readable case corpus.
