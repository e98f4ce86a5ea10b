//! The parts of a compatibility class: the versions of the protocols, and a hash of the CPU.

/// Precedes the hash of the CPU, in the classes of all releases.
pub const CPU_SEPARATOR: &str = "-cpu-";

/// Returns whether hosts of the two classes could be paired if their CPUs were equal.
pub fn has_same_protocols(first_class: &str, second_class: &str) -> bool {
    first_class.split(CPU_SEPARATOR).next() == second_class.split(CPU_SEPARATOR).next()
}

/// Returns whether `class` is that of a release before the quorum: `fea19856` or `2517e9da`. Such an agent keeps no
/// pools, and the record of its match does not name the spares.
pub fn predates_quorum(class: &str) -> bool {
    is_previous_release(class) || class.starts_with("peer5-")
}

/// Returns whether `class` is that of release `fea19856`, which reads only records with exactly two members.
pub fn is_previous_release(class: &str) -> bool {
    class.starts_with("peer4-")
}
