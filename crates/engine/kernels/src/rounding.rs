//! Rounding towards a safe side, for bounds.

/// The lowest `f32` that is at least `value`.
#[inline(always)]
pub fn round_up(value: f64) -> f32 {
    let nearest = value as f32;
    if f64::from(nearest) < value { nearest.next_up() } else { nearest }
}

#[cfg(test)]
mod tests {
    use super::round_up;

    #[test]
    fn only_what_an_f32_cannot_hold_is_rounded_up() {
        let values = [0.0, 1e-300, 1.0f64.next_down(), 1.0, 1.0f64.next_up()];
        assert_eq!(values.map(round_up), [0.0, 0.0f32.next_up(), 1.0, 1.0, 1.0f32.next_up()]);
    }
}
