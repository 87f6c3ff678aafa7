"""Runs all-mpnet-base-v2 with onnxruntime. It multiplies in 8 bits, whose results have a cosine of 0.996 to f32's."""

from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import onnxruntime
from onnx import TensorProto, helper, numpy_helper
from safetensors.numpy import load_file
from tokenizers import Tokenizer

DIMENSIONS = 768
LAYERS = 12
HEADS = 12
MAX_TOKENS = 32
TOKENS_A_BATCH = 256
CONTRIB = "com.microsoft"


class Graph:
    def __init__(self, weights):
        self.weights = weights
        self.nodes = []
        self.constants = []

    def add(self, kind, *inputs, **attributes):
        """Inputs are names of results, or arrays. Returns the name of its own result."""
        names = [it if isinstance(it, str) else self.constant(it) for it in inputs]
        self.nodes.append(helper.make_node(kind, names, [f"n{len(self.nodes)}"], **attributes))
        return self.nodes[-1].output[0]

    def constant(self, array):
        self.constants.append(numpy_helper.from_array(np.ascontiguousarray(array), f"c{len(self.constants)}"))
        return self.constants[-1].name

    def dense(self, x, name):
        """Each output has a step for its weights, and each token one for its values."""
        weight = self.weights[name + ".weight"]
        steps = np.abs(weight).max(1) / 127
        codes = np.rint(weight / steps[:, None]).astype(np.int8).T
        size = self.add("Div", self.add("ReduceMax", self.add("Abs", x), axes=[-1]), np.float32(127))
        x = self.add("QuantizeLinear", self.add("Div", x, size), np.float32(1), np.uint8(128))
        x = self.add("MatMulIntegerToFloat", x, codes, np.float32(1), steps, np.uint8(128), domain=CONTRIB)
        return self.add("Add", self.add("Mul", x, size), self.weights[name + ".bias"])

    def normalize(self, x, name):
        weight, bias = (self.weights[f"{name}.LayerNorm.{part}"] for part in ("weight", "bias"))
        return self.add("LayerNormalization", x, weight, bias, epsilon=1e-5)

    def layer(self, x, name):
        projections = [self.dense(x, f"{name}.attention.attn.{part}") for part in "qkv"]
        mixed = self.add("MultiHeadAttention", *projections, "", "", "bias", num_heads=HEADS, domain=CONTRIB)
        x = self.normalize(self.add("Add", self.dense(mixed, f"{name}.attention.attn.o"), x), f"{name}.attention")
        hidden = self.add("Gelu", self.dense(x, f"{name}.intermediate.dense"), domain=CONTRIB)
        return self.normalize(self.add("Add", self.dense(hidden, f"{name}.output.dense"), x), f"{name}.output")

    def session(self):
        x = self.normalize("x", "embeddings")
        for layer in range(LAYERS):
            x = self.layer(x, f"encoder.layer.{layer}")
        shapes = {"x": ["b", "t", DIMENSIONS], "bias": [1, HEADS, "t", "t"], x: None}
        *inputs, output = (helper.make_tensor_value_info(name, TensorProto.FLOAT, it) for name, it in shapes.items())
        graph = helper.make_graph(self.nodes, "mpnet", inputs, [output], self.constants)
        versions = [helper.make_opsetid("", 17), helper.make_opsetid(CONTRIB, 1)]
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = 1
        model = helper.make_model(graph, ir_version=8, opset_imports=versions)
        return onnxruntime.InferenceSession(model.SerializeToString(), options)


class Model:
    def __init__(self, folder):
        self.weights = load_file(folder / "model.safetensors")
        self.session = Graph(self.weights).session()
        self.tokenizer = Tokenizer.from_file(str(folder / "tokenizer.json"))
        self.tokenizer.no_padding()
        self.tokenizer.enable_truncation(MAX_TOKENS)

    def embed(self, texts, threads):
        """Unit vectors. A batch has texts of one length, so that it needs no padding and no mask."""
        by_length = defaultdict(list)
        tokens = [encoding.ids for encoding in self.tokenizer.encode_batch(texts)]
        for row, ids in enumerate(tokens):
            by_length[len(ids)].append(row)
        sized = ((rows, TOKENS_A_BATCH // length) for length, rows in by_length.items())
        batches = [rows[start : start + size] for rows, size in sized for start in range(0, len(rows), size)]
        vectors = np.zeros((len(texts), DIMENSIONS), np.float32)

        def run(rows):
            vectors[rows] = self.mean_output(np.array([tokens[row] for row in rows]))

        with ThreadPoolExecutor(threads) as pool:
            list(pool.map(run, batches))
        return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)

    def mean_output(self, ids):
        length = ids.shape[1]
        # Distances below 8 have a bias each, and longer ones share 8 more on a logarithmic scale.
        offset = np.arange(length)[:, None] - np.arange(length)
        far = np.minimum(15, 8 + (np.log(np.maximum(abs(offset), 1) / 8) / np.log(16) * 8).astype(int))
        bucket = 16 * (offset < 0) + np.where(abs(offset) < 8, abs(offset), far)
        bias = self.weights["encoder.relative_attention_bias.weight"][bucket].transpose(2, 0, 1)[None]
        positions = self.weights["embeddings.position_embeddings.weight"][2 : 2 + length]
        x = self.weights["embeddings.word_embeddings.weight"][ids] + positions
        return self.session.run(None, {"x": x, "bias": np.ascontiguousarray(bias)})[0].mean(1)
