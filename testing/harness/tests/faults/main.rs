//! Shows that each injected fault takes effect on a real process.

mod child;
mod disk;
mod network;
mod process;
