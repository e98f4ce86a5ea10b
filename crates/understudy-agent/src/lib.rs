//! The per-host agent of Understudy.
