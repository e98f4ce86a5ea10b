//! Runs a specification in stateright, with symmetry reduction and nested searches for progress.

use std::cell::RefCell;
use std::fmt::Debug;
use std::hash::{BuildHasher, Hash};

use foldhash::HashSet;
use foldhash::quality::FixedState;
use stateright::{Checker, Model, Property};

const THREAD_COUNT: usize = 4;

/// The capacity of `SUCCESSFUL_STARTS`, which is cleared when it is full.
const MAX_CACHED_START_COUNT: usize = 1 << 24;

const PROPERTY_NAME: &str = "no violation";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Violation {
    /// Players have received two histories.
    Fork,
    /// The latest primary lacks an entry that was released.
    LostOutput,
    /// Players have received the output of a damaged process, and the match is not marked as undecided.
    DamagedOutput,
    /// Two primaries may send at once, or one may send after its successor.
    TwoSenders,
    /// The survivors of the tolerated number of failures cannot restore the released state.
    Unrecoverable,
    /// Faults have stopped within the bounds, and no sequence of actions resumes the match.
    Stall,
    /// The rule for losses ends a match that could resume.
    NeedlessLoss,
    /// The recorded end lacks a released step, or differs from an earlier recorded end.
    WrongFinalStep,
    /// A comparison reports damage, although no process is damaged.
    FalseDamageReport,
    /// A new epoch does not exceed all earlier ones.
    ReissuedEpoch,
    /// The arbiter counts as complete, and lacks a match that was never removed.
    OmittedMatch,
    /// A host takes a match for removed that never was.
    FalseRemoval,
}

/// A transition system and its properties.
pub trait Specification: Copy + Debug + Send + Sync + 'static {
    type State: Copy + Debug + Eq + Hash + Send + Sync;
    type Action: Copy + Debug + PartialEq + Send + Sync;

    /// The violations that `has_violation` detects.
    const VIOLATIONS: &[Violation];

    fn create_initial_state(&self) -> Self::State;

    /// Calls `emit` with each enabled action and its successor state.
    fn list_transitions(&self, state: &Self::State, emit: &mut Emit<'_, Self>);

    fn has_violation(&self, state: &Self::State, violation: Violation) -> bool;

    /// Returns the same state for all states that differ only in the names of replicas.
    fn canonicalize_state(&self, state: Self::State) -> Self::State {
        state
    }
}

pub type Emit<'a, S> = dyn FnMut(<S as Specification>::Action, <S as Specification>::State) + 'a;

struct Search<S> {
    specification: S,
    violations: Vec<Violation>,
}

impl<S: Specification> Model for Search<S> {
    type State = S::State;
    /// The successor. `format_trace` recovers the actions.
    type Action = S::State;

    fn init_states(&self) -> Vec<S::State> {
        vec![self.specification.canonicalize_state(self.specification.create_initial_state())]
    }

    fn actions(&self, state: &S::State, successors: &mut Vec<S::State>) {
        self.specification.list_transitions(state, &mut |_, next| {
            if next != *state {
                successors.push(next);
            }
        });
    }

    fn next_state(&self, _: &S::State, successor: S::State) -> Option<S::State> {
        Some(self.specification.canonicalize_state(successor))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(PROPERTY_NAME, |search: &Self, state| {
            search.find_violation(state).is_none()
        })]
    }
}

impl<S: Specification> Search<S> {
    fn find_violation(&self, state: &S::State) -> Option<Violation> {
        let mut violations = self.violations.iter().copied();
        violations.find(|&violation| self.specification.has_violation(state, violation))
    }

    /// Replays `canonical_states` from the initial state, so that the replicas keep their names.
    fn format_trace(&self, canonical_states: &[S::State]) -> String {
        let specification = &self.specification;
        let mut state = specification.create_initial_state();
        let mut trace = String::new();
        for expected in &canonical_states[1..] {
            let mut transition = None;
            specification.list_transitions(&state, &mut |action, next| {
                if specification.canonicalize_state(next) == *expected {
                    transition.get_or_insert((action, next));
                }
            });
            let (action, next) = transition.expect("the transitions depend on replica names");
            trace += &format!("  {action:?}\n");
            state = next;
        }
        format!("{:?} in {specification:?} after\n{trace}", self.find_violation(&state))
    }

    /// Returns a short trace to one of `violations`, by breadth-first search.
    fn find_counterexample(self) -> Option<String> {
        let checker = self.checker().threads(THREAD_COUNT).spawn_bfs().join();
        let path = checker.discovery(PROPERTY_NAME)?;
        Some(checker.model().format_trace(&path.into_states()))
    }
}

/// Asserts that no reachable state has a violation, and returns the number of states.
#[track_caller]
pub fn assert_no_violation<S: Specification>(specification: S) -> usize {
    let create_search = || Search { specification, violations: S::VIOLATIONS.to_vec() };
    // Depth-first search needs less memory, but its traces are long.
    let checker = create_search().checker().threads(THREAD_COUNT).spawn_dfs().join();
    if checker.discovery(PROPERTY_NAME).is_some() {
        panic!("{}", create_search().find_counterexample().unwrap_or_default());
    }
    println!("{} states in {specification:?}", checker.unique_state_count());
    checker.unique_state_count()
}

/// Asserts that a reachable state has `violation`, and prints the trace to it.
#[track_caller]
pub fn assert_violation<S: Specification>(specification: S, violation: Violation) {
    match (Search { specification, violations: vec![violation] }).find_counterexample() {
        Some(trace) => println!("{trace}"),
        None => panic!("expected {violation:?} in {specification:?}, but no state has it"),
    }
}

/// A transition system without faults, in which a match must be able to resume.
pub trait Recovery: Hash {
    type State: Copy + Eq + Hash;

    /// Returns the successors of `state`. The search tries them in this order.
    fn list_successors(&self, state: &Self::State) -> Vec<Self::State>;

    fn is_complete(&self, state: &Self::State) -> bool;
}

thread_local! {
    /// The fingerprints of each recovery and state for which `can_complete` has returned true.
    static SUCCESSFUL_STARTS: RefCell<HashSet<u64>> = RefCell::default();
}

/// Returns whether some sequence of transitions from `state` completes `recovery`.
///
/// stateright has no such property: its `eventually` assumes that the state graph has no cycle or join.
pub fn can_complete<R: Recovery>(recovery: &R, state: &R::State) -> bool {
    SUCCESSFUL_STARTS.with_borrow_mut(|successful_starts| {
        if successful_starts.len() >= MAX_CACHED_START_COUNT {
            successful_starts.clear();
        }
        search_completion(recovery, state, &mut HashSet::default(), successful_starts)
    })
}

fn search_completion<R: Recovery>(
    recovery: &R,
    state: &R::State,
    visited: &mut HashSet<u64>,
    successful_starts: &mut HashSet<u64>,
) -> bool {
    if recovery.is_complete(state) {
        return true;
    }
    let fingerprint = FixedState::default().hash_one((recovery, state));
    if successful_starts.contains(&fingerprint) {
        return true;
    }
    let is_successful = visited.insert(fingerprint)
        && (recovery.list_successors(state).iter())
            .any(|next| search_completion(recovery, next, visited, successful_starts));
    if is_successful {
        successful_starts.insert(fingerprint);
    }
    is_successful
}
