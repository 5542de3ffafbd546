//! The store against a model of what it must keep, under crashes, damage and full disks.

mod crashes;
mod damage;
mod erasure;
mod extents;
mod files;
mod owner;
mod read_errors;
mod reserve;
mod rush;
mod sorting;
mod space;
