"""What the tests of the console do in the browser again and again."""

from playwright.sync_api import expect

from support import TIMEOUT_S

expect.set_options(timeout=TIMEOUT_S * 1000)


def control(page, name):
    """A control of the search form or a filter, with its section opened."""
    field = page.locator(f'#query [id="{name}"], [form][name="{name}"], [name="is.{name}"]')
    if not field.is_visible():
        page.locator("details", has=field).locator("summary").click()
    return field


def search(page, **fields):
    for name, value in fields.items():
        control(page, name).fill(str(value))
    page.click("#query .primary")
    settled(page)


def settled(page):
    expect(page.locator("#search")).not_to_have_attribute("aria-busy", "true")
    expect(page.locator("#viewer[aria-busy]")).to_be_hidden()


def shown(page):
    return page.locator(".hit .id").all_text_contents()


def clear_the_coding(page):
    """Says in the export dialog that no value of unknown meaning is a mark of privilege."""
    page.wait_for_selector("#export-formats:not([inert])")
    for box in page.get_by_label("No such value of").all():
        box.check()


def downloaded(page, button, suffix):
    if not page.is_visible(button):
        page.click("#export")
    with page.expect_download(lambda download: download.suggested_filename.endswith(suffix)) as download:
        page.click(button)
    download.value.save_as(download.value.suggested_filename)
    return download.value.suggested_filename
