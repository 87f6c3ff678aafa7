//! Checks that sibling modules don't depend on each other in a cycle, so that a crate can be read
//! one module at a time.
//!
//! A module depends on a sibling if any file in it names an item that is defined in the sibling,
//! directly or through a re-export. A parent and its children may use each other, since they are
//! read together. Unit tests are ignored, and so are method calls, which name no module.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use petgraph::algo::tarjan_scc;
use petgraph::graphmap::DiGraphMap;
use syn::visit::{self, Visit};
use syn::{ItemMod, ItemUse, UseTree};

use crate::crates_in;
use crate::layers::LAYERS;

/// The segments of a path such as `segment::rows`. The crate's root has none.
type ModulePath = Vec<String>;

/// What one source file refers to.
#[derive(Default)]
struct Module {
    children: Vec<String>,
    /// The path behind each name that a `use` brings in.
    imports: BTreeMap<String, ModulePath>,
    /// Every other path of more than one segment.
    paths: Vec<ModulePath>,
}

impl Module {
    fn add_imports(&mut self, mut prefix: ModulePath, tree: &UseTree) {
        match tree {
            UseTree::Path(path) => {
                prefix.push(path.ident.to_string());
                self.add_imports(prefix, &path.tree);
            }
            UseTree::Group(group) => {
                group.items.iter().for_each(|tree| self.add_imports(prefix.clone(), tree))
            }
            UseTree::Name(name) if name.ident != "self" => {
                prefix.push(name.ident.to_string());
                self.imports.insert(name.ident.to_string(), prefix);
            }
            UseTree::Rename(rename) => {
                prefix.push(rename.ident.to_string());
                self.imports.insert(rename.rename.to_string(), prefix);
            }
            UseTree::Name(_) | UseTree::Glob(_) => self.paths.push(prefix),
        }
    }
}

impl Visit<'_> for Module {
    fn visit_item_mod(&mut self, item: &ItemMod) {
        let is_for_tests = item.attrs.iter().any(|attribute| attribute.path().is_ident("cfg"));
        if item.content.is_none() && !is_for_tests {
            self.children.push(item.ident.to_string());
        }
    }

    fn visit_item_use(&mut self, item: &ItemUse) {
        self.add_imports(Vec::new(), &item.tree);
    }

    fn visit_visibility(&mut self, _: &syn::Visibility) {}

    fn visit_path(&mut self, path: &syn::Path) {
        if path.segments.len() > 1 {
            self.paths.push(path.segments.iter().map(|segment| segment.ident.to_string()).collect());
        }
        visit::visit_path(self, path);
    }
}

/// All the modules of one crate.
#[derive(Default)]
struct Crate(BTreeMap<ModulePath, Module>);

impl Crate {
    /// Adds a module and its descendants. `read` returns the source of a module.
    fn load(&mut self, path: ModulePath, read: &impl Fn(&[String]) -> String) {
        let mut module = Module::default();
        module.visit_file(&syn::parse_file(&read(&path)).unwrap());
        for child in &module.children {
            self.load([&path[..], std::slice::from_ref(child)].concat(), read);
        }
        self.0.insert(path, module);
    }

    /// The module that defines what `path` names in the module `from`. A path into another crate
    /// ends at the module that imports it, which for a direct import is `from` itself.
    fn resolve(&self, from: &[String], path: &[String]) -> ModulePath {
        let mut here = from.to_vec();
        for (index, segment) in path.iter().enumerate() {
            let module = &self.0[&here];
            match segment.as_str() {
                "crate" => here.clear(),
                "super" => _ = here.pop(),
                "self" => {}
                _ if module.children.contains(segment) => here.push(segment.clone()),
                _ => {
                    let Some(imported) = module.imports.get(segment).filter(|it| it[0] != *segment) else {
                        break;
                    };
                    return self.resolve(&here, &[imported, &path[index + 1..]].concat());
                }
            }
        }
        here
    }

    /// Each group of siblings that all depend on each other.
    fn cycles(&self) -> Vec<Vec<String>> {
        let mut edges = Vec::new();
        for (user, module) in &self.0 {
            for path in module.imports.values().chain(&module.paths) {
                let used = self.resolve(user, path);
                if let Some(fork) = user.iter().zip(&used).position(|(a, b)| a != b) {
                    edges.push((user[..=fork].join("::"), used[..=fork].join("::")));
                }
            }
        }
        let graph: DiGraphMap<&str, ()> = edges.iter().map(|(from, to)| (&**from, &**to)).collect();
        let groups = tarjan_scc(&graph).into_iter().filter(|group| group.len() > 1);
        groups.map(|group| group.into_iter().map(str::to_owned).collect()).collect()
    }
}

fn read_module(crate_folder: &Path, path: &[String]) -> String {
    let base = crate_folder.join("src").join(path.join("/"));
    let files = [base.with_extension("rs"), base.join("mod.rs"), base.join("lib.rs"), base.join("main.rs")];
    let source = files.iter().find_map(|file| fs::read_to_string(file).ok());
    source.unwrap_or_else(|| panic!("no file for the module {base:?}"))
}

#[test]
fn no_sibling_modules_depend_on_each_other() {
    let mut found = BTreeMap::new();
    for folder in LAYERS.iter().flat_map(|layer| crates_in(layer)) {
        let mut modules = Crate::default();
        modules.load(Vec::new(), &|path| read_module(&folder, path));
        let cycles = modules.cycles();
        if !cycles.is_empty() {
            found.insert(folder, cycles);
        }
    }
    assert!(found.is_empty(), "move what these modules share into one of its own: {found:#?}");
}

#[test]
fn a_cycle_is_found_through_a_re_export_and_a_child() {
    let read = |path: &[String]| match path.join("::").as_str() {
        "" => "mod a; mod b; mod c; pub use a::A;".to_owned(),
        "a" => "mod child; pub struct A;".to_owned(),
        "a::child" => "fn f(_: super::A) { crate::b::g() }".to_owned(),
        "b" | "c" => "use crate::{A, Root};".to_owned(),
        other => unreachable!("{other}"),
    };
    let mut modules = Crate::default();
    modules.load(Vec::new(), &read);
    let mut cycles = modules.cycles();
    cycles.iter_mut().for_each(|cycle| cycle.sort());
    assert_eq!(cycles, [["a", "b"]]);
}
