# B: An import hung on a text path that named a pipe

**How it showed.** The check of the promises gave `import` a load file whose text path named a pipe called `fifo.txt`. The import never ended.

**Cause.** Only the path's place and extension were checked, and opening a pipe waits for a writer.

**Fix.** A text must be a regular file, as mail already had to be. Anything else is a bad record. That costs one `stat` for each text.

**Test.** `test_a_text_path_that_names_a_pipe_is_a_bad_record`.
