//! The authority's logic, through its public interface. Spans of time here are virtual.

mod as_logged;
mod audit;
mod callers;
mod commit;
mod diagnosis;
mod directory;
mod limited_keys;
mod missions;
mod model;
mod old_disks;
mod operators;
mod people;
mod permissions;
mod reboot;
mod relay;
mod reports;
mod requests;
mod restore;
mod restrictions;
mod rig;
mod samples;
mod scale;
mod trust;
mod unattended;
