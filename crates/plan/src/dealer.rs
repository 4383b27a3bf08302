//! Deals a source's flights among the plans of its rota.

use rankcast_topology::Hash;

use crate::Turn;

/// 2^64 over the golden ratio. Its multiples spread evenly, and so do every second or n-th of them. So a
/// pattern in the flights' sizes cannot fall on one turn, as it can when turns go in a fixed order.
const STRIDE: u64 = 0x9E37_79B9_7F4A_7C15;

/// Names the plan of each flight.
#[derive(Clone, Debug)]
pub struct Dealer {
    /// Each plan, once for each of its parts.
    deck: Vec<Hash>,
    phase: u64,
}

impl Dealer {
    /// For signed plans with their turns, if there are any.
    pub fn new(plans: impl IntoIterator<Item = (Hash, Turn)>) -> Option<Self> {
        let deck: Vec<_> = plans.into_iter().flat_map(|(plan, turn)| vec![plan; turn.parts.into()]).collect();
        (!deck.is_empty()).then_some(Self { deck, phase: 0 })
    }

    /// The next flight's plan.
    pub fn deal(&mut self) -> Hash {
        self.phase = self.phase.wrapping_add(STRIDE);
        self.deck[((u128::from(self.phase) * self.deck.len() as u128) >> 64) as usize]
    }

    /// Whether it deals this plan.
    pub fn holds(&self, plan: Hash) -> bool {
        self.deck.contains(&plan)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_turn_gets_its_share_of_every_nth_flight() {
        let turns = [64, 44, 16, 4].map(|parts| (Hash([parts; 32]), Turn { place: 0, parts }));
        let mut dealer = Dealer::new(turns).unwrap();
        let dealt: Vec<_> = (0..8 * 256).map(|_| dealer.deal()).collect();
        for period in 1..=8 {
            for (plan, turn) in turns {
                let got = dealt.iter().step_by(period).take(256).filter(|&&dealt| dealt == plan).count();
                assert!(got.abs_diff(2 * usize::from(turn.parts)) <= 4, "{got} of every {period}: {turn:?}");
            }
        }
    }
}
