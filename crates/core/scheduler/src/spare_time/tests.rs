use super::*;

const STEP: Duration = Duration::from_millis(10);
const FULL: Pressure = Pressure { on_cores: 1.0, on_disk: 1.0 };

/// How many steps so many jobs take together, in the time of a thousand.
fn steps(chore: Chore, jobs: usize, cost: Cost, pressure: Pressure) -> usize {
    let (node, start) = (SpareTime::default(), Instant::now());
    let (mut resume_at, mut steps) = (vec![start; jobs], 0);
    while let Some(next) = resume_at.iter_mut().min().filter(|it| **it < start + 1000 * STEP) {
        *next = node.add_debt(chore, chore.time_for(cost, pressure), *next, *next + STEP).max(*next + STEP);
        steps += 1;
    }
    steps
}

#[test]
fn however_many_jobs_a_chore_has_they_share_a_part_of_the_time_that_falls_with_the_pressure() {
    let (on_cores, on_disk) =
        (Cost { cores: STEP, ..Cost::default() }, Cost { disk: STEP, ..Cost::default() });
    for jobs in [1, 2, 9] {
        for (chore, cost, pressure, expected) in [
            (Chore::Split, on_cores, FULL, 100),
            (Chore::Split, on_disk, FULL, 100),
            (Chore::Split, on_cores, Pressure { on_cores: 0.5, ..FULL }, 200),
            (Chore::Split, on_disk, Pressure { on_disk: 0.0, ..FULL }, 1000 * jobs),
            (Chore::Merge, on_disk, FULL, 250),
            (Chore::Merge, on_cores, FULL, 1000 * jobs),
        ] {
            let steps = steps(chore, jobs, cost, pressure);
            assert!(
                (expected..=expected + jobs).contains(&steps),
                "{steps} steps of {jobs} jobs, for {expected}"
            );
        }
    }
}

#[test]
fn a_debt_is_bounded_and_a_split_leaves_none_to_the_merges() {
    let (node, now) = (SpareTime::default(), Instant::now());
    assert_eq!(node.add_debt(Chore::Split, Duration::from_secs(600), now, now), now + LONGEST_DEBT);
    assert_eq!(node.add_debt(Chore::Merge, Duration::ZERO, now, now), now);
}

#[test]
fn the_pressure_follows_each_kind_of_wait_and_ends_with_the_requests() {
    let none = Pressure { on_cores: 0.0, on_disk: 0.0 };
    let (on_cores, on_disk) = (Pressure { on_cores: 1.0, ..none }, Pressure { on_disk: 1.0, ..none });
    for (kind, expected) in [(Wait::Scan, on_cores), (Wait::Read, on_disk), (Wait::Sync, on_disk)] {
        let (waits, now) = (Waits::default(), Instant::now());
        (0..100).for_each(|_| waits.note(kind, Duration::from_millis(1), now));
        waits.note(kind, Duration::from_secs(60), now);
        assert_eq!(waits.pressure(now), none);
        (0..200).for_each(|_| waits.note(kind, Duration::from_millis(150), now));
        assert_eq!(waits.pressure(now), expected);
        assert_eq!(waits.pressure(now + Duration::from_secs(5)), none);
    }
}

/// The node coordinates nothing, as most in a large cluster.
#[test]
fn a_split_pauses_for_its_reads_and_its_bytes_while_requests_wait_unless_it_is_hurried() {
    // Waits that lie in the future don't fade, however late this thread runs.
    let later = Instant::now() + Duration::from_secs(3600);
    for kind in [Wait::Scan, Wait::Read] {
        (0..100).for_each(|_| WAITS.note(kind, Duration::from_secs(1), later));
    }
    let works: [fn(); 2] = [|| note_wait(Wait::Read, STEP), || note_sent_bytes(*CORES as usize * (4 << 20))];
    for (work, is_hurried) in works.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (node, began) = (Arc::<SpareTime>::default(), Instant::now());
        let _hurry = is_hurried.then(|| node.hurry());
        (0..2).for_each(|_| node.clone().run(Chore::Split, work));
        assert!(if is_hurried { node.paused_time().is_zero() } else { began.elapsed() >= 10 * STEP });
    }
}

#[test]
fn a_busy_cluster_pauses_only_a_split_and_that_still_ends() {
    crate::busy_cluster::stay_busy();
    let pause_of = |chore| {
        let (node, began) = (Arc::<SpareTime>::default(), Instant::now());
        node.clone().run(chore, || {
            std::thread::sleep(PAY_EVERY);
            note_sent_bytes(*CORES as usize * (4 << 20));
            crate::give_way();
        });
        assert_eq!(current_chore(), None);
        (began.elapsed(), node.paused_time())
    };
    assert!(pause_of(Chore::Split).0 >= 10 * STEP);
    assert_eq!(pause_of(Chore::Merge).1, Duration::ZERO);
}

#[test]
fn a_split_pays_for_its_cpu_time_while_the_cluster_is_busy() {
    crate::busy_cluster::stay_busy();
    let (node, began) = (Arc::<SpareTime>::default(), Instant::now());
    node.clone().run(Chore::Split, || {
        let until = thread_cpu() + STEP * *CORES;
        while thread_cpu() < until {}
    });
    assert!(node.paid_at.lock()[Chore::Split as usize] >= Some(began + 10 * STEP));
}
