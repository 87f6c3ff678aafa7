"""The program's scores are those that a reader of docs/reference/scores.md works out."""

import re

import numpy as np

from support import ROOT


def test_a_weighted_sum_has_the_bits_of_the_published_formula(cases):
    [formula] = re.findall(r"`(f32\(.*text weight.*\))`", (ROOT / "docs/reference/scores.md").read_text())
    formula = re.sub(r"(text|vector) (weight|score)", r"\1_\2", formula)
    vector, weights = [1, -2, 3, 0, 1, 0, 0, 2], {"text": 0.7, "vector": 0.3}
    texts = {hit.id: hit.score for hit in cases.ranking(text="price")}
    vectors = {hit.id: hit.score for hit in cases.ranking(vector=vector)}
    names = {"f32": np.float32, "f64": np.float64} | {f"{side}_weight": it for side, it in weights.items()}
    hits = list(cases.ranking(text="price", vector=vector, fusion={"sum": weights}))
    assert len(hits) == len(vectors)
    for hit in hits:
        scores = {"text_score": np.float32(texts.get(hit.id, 0)), "vector_score": np.float32(vectors[hit.id])}
        assert np.float32(hit.score) == eval(formula, names | scores)
