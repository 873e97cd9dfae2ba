//! Client library of walbroker.
