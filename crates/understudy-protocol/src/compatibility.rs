//! The parts of a compatibility class: the versions of the protocols, and a hash of the CPU.

/// Precedes the hash of the CPU, in the classes of all releases.
pub const CPU_SEPARATOR: &str = "-cpu-";

/// Returns whether hosts of the two classes could be paired if their CPUs were equal.
pub fn has_same_protocols(first_class: &str, second_class: &str) -> bool {
    first_class.split(CPU_SEPARATOR).next() == second_class.split(CPU_SEPARATOR).next()
}

/// Returns whether `class` is that of the previous release, whose records have exactly two members.
pub fn is_previous_release(class: &str) -> bool {
    class.starts_with("peer4-")
}
