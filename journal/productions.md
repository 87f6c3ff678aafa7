# Productions

Withholding is a step of its own, which applies after families have been added to a result. An export stops if a relative looks
privileged, until its user says what to do with it. The user chooses which attributes an export contains.

[Safe exports](safe-exports.md) has since widened the guard to every document and every kind of mark, and changed the default attributes.

## The problem

A newcomer wrote `--where 'privileged!=true' --families family`, and got a load file with a privileged relative in it. That was correct by
definition, since relatives come along whatever their values. The same file had a column for each of the reviewers' tags. Our tutorial
answered with a nested JSON filter and a `cut` command, and nobody would have thought of either alone.

## The options

| option | what is wrong with it |
|---|---|
| Apply `--where` to relatives too | `--where responsive=true --families family` would then add nothing, and that is the commonest production. |
| Apply only negative conditions to relatives | `privileged!=true` and `privileged=false` would behave differently, and a family would be broken up without a word. |
| Print a warning after the export | The file already exists, and a script doesn't read warnings. |
| **Separate `--withhold` flags, and a refusal** | Chosen. Whether to withhold one document or its whole family is a legal decision, so the program asks. |

The refusal has to guess what is privileged. It takes any value that a `--where` excludes with `!=`, and any boolean with `privileg` in its name. A wrong
guess costs the user one more flag, and can never change what is exported. It misses privilege that is recorded as a tag, and the guide says so.
The check and the export read the same snapshot.

The console does the same in its export dialog, but only warns, because a person is looking at it. It checks the newest snapshot as well as
the result's. A reviewer often marks a document and exports at once, and the result on the screen is then older than the mark.

## Which attributes

The command line still exports every attribute by default, because it is also used to move data, and silently dropping a column there would lose it.
The console leaves out the tags and yes-or-no fields unless they are ticked, since it shows the choice. A misspelt name in `--omit` is an error.
